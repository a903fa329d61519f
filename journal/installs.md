# Installing on a phone, and on other machines

## The node alone

The whole project installs as 475 MB, nearly all of it libraries that only the lab and the commands use.
An app can afford 40 MB. But a plain `pip install .` must still give every command.

| Option | Against |
| --- | --- |
| Move the lab's libraries to an extra | A plain install would lose the demo. No extra can take libraries away. |
| `pip install --no-deps` and a list of requirements | An app could not name it as a dependency, and `pip check` would fail. |
| Two packages, of which the whole depends on the node | The project is on no index, so a wheel or a git URL could not find the other. |
| **A second project file over the same source** | It repeats six requirements, which a test compares. The two must not be installed together. |

| `embed/` on Linux, with compiled bytecode | Files | In 4 KiB blocks |
| --- | ---: | ---: |
| Python 3.11, with `tzdata` | 37.1 MB | 42.0 MB |
| Python 3.11 | 36.4 MB | 39.0 MB |
| Python 3.15 | 36.9 MB | 39.4 MB |

`tzdata` is many small files, and Linux has its own copy. The test holds the files' size under 40 MB, since
blocks depend on the file system. `cryptography` takes 16 MB and `aiohttp` 8. The node no longer uses uvloop,
which it had needed only where there is no epoll. The compiled modules would add 5 MB, and tie the wheel to
one platform.

## What failed elsewhere

| Fault in 0.4.0 | Remedy |
| --- | --- |
| No node started on Python 3.15, where `sqlite3.connect` takes keywords. Only 3.11 was ever tested. | CI installs the project on the oldest and the newest Python, and starts a node. |
| A wheel could not be imported where libcrypto differed. | Compiled code that does not load gives way to the source. |
| Two embedded nodes in two threads could get each other's datagrams. The GIL was thought to guard the buffers, but making a tuple can run a finalizer. | Each thread has its own buffers. Pausing the collector would have closed only that one way in. |
| A hub replied to each peer from the address that it had called, even once the machine had lost that address. | A packet that fails is sent again from any address. A prototype forgot every peer's address at any failure, which would let one unreachable peer spoil the others' replies. |
| The node shrank the buffer of asyncio's private TLS class, for the whole process. | The TLS listener holds a quarter as many connections, and half as many without a token. By arithmetic, not measurement, that is about the same memory. A TLS layer of our own would have been about 90 lines. |

## Over 40 MB

Editions, format 5 and a second router took the node alone to 40.8 MB on Python 3.15. Our own code is 6.6 MB of that, with its bytecode.
Leaving out the router for deposits, which only the lab runs so far, saves 0.7 MB, and the authority, which no app runs, about 0.2 MB.

That router has since replaced the first, and GPS matching has come in. The room came from `prometheus-client`, 0.6 MB, which is now an extra, since nothing scrapes a phone.
Writing its format by hand took no more lines than using it (`56dd9e47`), but a format is better left to its library.
