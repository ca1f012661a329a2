# A backup needed a directory sync, and permission to read

Both were found by a model tester, from public reports about other tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `Error: [Errno 22] Invalid argument` where a directory cannot be synced, as on some SMB shares. Only a mock was tried. | `sync_directory` raised every error, without the path. | It ignores `EINVAL` and `ENOTSUP`, and other errors name the directory. | `test_output_needs_no_directory_sync_but_reports_a_failed_one` |
| "cannot list: Forbidden" with a key that may list and write. | `s3fs` follows an empty listing with a read of the path itself. | The check before the lock ignores a refused permission. The one after it has a listing with the lock, and decides. | `test_backup_needs_no_read_permission` |

**Cost.** On such a share, a new name is as durable as the server makes it.
