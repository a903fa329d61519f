# The last checks of 0.9.0

## 5,000 fresh schedules

These were chosen before any was played. None has small cells, since [several cells](cells-built.md) are not shipped.

| First seed | Count | Options of `bench.schedules` |
| ---: | ---: | --- |
| 960000 | 1,000 | None, so up to 140 boxes |
| 961000 | 750 | `--most-boxes 20` |
| 962000 | 1,000 | `--most-boxes 20 --sleep` |
| 963000 | 1,000 | `--most-boxes 20 --sleep --routes` |
| 964000 | 1,000 | `--most-boxes 20 --deposit-s 0` |
| 965000 | 250 | `--most-boxes 12 --sick` |
