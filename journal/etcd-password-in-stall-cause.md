# A stall's cause contained the etcd password

Found by an independent model tester of the connectors.

With an endpoint of the form `http://USER:PASSWORD@HOST`, an etcd outage showed the whole URL on the dashboard and to
volunteers. The client put the endpoint and the library's error text into its exception.

It names an endpoint by its index in `cluster.etcd_endpoints`, and an error by its kind. The library's text and a proxy's
error page can both contain the address, so neither is passed on. The coordinator's own log has the library's text, without
credentials.

Test: `test_error_has_no_address_and_no_password`.

**Cost.** `status` no longer has the library's error text, so the operator must read the coordinator's log. No time was measured.
