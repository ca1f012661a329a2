# A kernel around OpenSSL

A verifier's TLS threads took [the interpreter lock for each record](verifier-step.md#the-interpreter-lock), and a numba loop around
`SSL_read`, `SSL_write` and `poll` cut a 7B step from 21 to 8 s. Its first version (`git diff 9057d263 32d0f0f8`) read the `SSL *` from
CPython's private `PySSLSocket`. This entry records its review.

## The pointer

| Option | Result |
|---|---|
| Read the private structure | Nothing checked the offset at run time, and any check would itself dereference the pointer. Each new CPython needs a new limit. |
| Create the sessions with OpenSSL's C interface | Not built: a second implementation of certificate checks. |
| Take the keys from `keylog_filename`, and encrypt the records ourselves | Not built: a TLS record layer of our own. |
| **`CRYPTO_get_ex_new_index`** | OpenSSL calls a hook with each new `SSL *`, during `wrap_socket`. Public, and the same loop follows. |

The hook gave the right pointer on CPython 3.11 to 3.13. The tests ran on 3.11.
It also proves at import that `_ssl` uses the library whose functions we found. A Python with a static, hidden OpenSSL has no such
functions. `_select_transport` in `transport/tls.py` then takes the event loop's TLS, as it does for workers and on other systems.

## Found in the review

All were found by reading. None had shown in a run.

| Defect | Fix |
|---|---|
| After a fatal error that followed good records, the next call used the session again, which OpenSSL forbids. | A session remembers its end, and the good records are still delivered. |
| A call that blocks in the other direction, as after half a key update, made `poll` return at once: a peer could occupy a core. | It ends the connection. No node sends handshake messages after the handshake. |
| With `SSL_MODE_AUTO_RETRY`, a stream of key updates keeps `SSL_read` from returning. | The mode is cleared. |
| A thread could still be in OpenSSL when the process's exit frees the library's state. | An exit handler joins the threads. |
| The kernel's constants came from a module that is not part of the cache's key. | They moved to the kernel's module. |
| An unexpected exception closed the socket without telling the event loop. | The thread always reports its end. |
| `errno` was not cleared before a write, and OpenSSL's error queue not after a failure. | Both are. |
| During a long write, a new receive buffer waited for up to 0.1 s. | Each slice polls the wake socket. |
| The event loop had a second implementation of reading and writing, on `SSLSocket`. | It calls the same kernel, and keeps the lock. |

These were sound: a blocked write is retried with the same slice, only the thread closes a socket that it has used, `EINTR` repeats the loop,
and Python ignores `SIGPIPE`. Only a frame of 128 KiB starts a thread, which an anonymous peer cannot send. So a verifier or relay has one
thread and three descriptors for each such connection, or about 130 threads with 2,048 workers. Loading the cached kernel takes 0.1 s.

`tests/transport/test_tls_faults.py` stalls, resets, truncates and corrupts streams within large frames, signals the threads, updates keys,
and kills a peer. It checks each reply, and that no thread or socket remains.
