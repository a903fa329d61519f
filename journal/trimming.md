# Trimming the product

**The problem.** The product, which is `src/hivewise` without `lab/`, had 69,869 lines, and the aim was 66,000. The question was how much could go
with no change that a user can see, and without cramming, cutting comments or moving the product's code into the lab.

**The answer was 186 lines.** The rest of the gap can be closed only by giving something up. The last section prices that.

## What went

| Step | Lines |
| --- | ---: |
| Code that nothing reached: which editions had which revision of a map, scans of the store by segment, a link's `paging`, a variance | 53 |
| `--config`, `--api` and `--token`, declared once for eleven commands. Every command's help is the same to the byte. | 44 |
| One function for both families of labelled counters | 7 |
| What a message discloses, which only the lab's check of privacy reads; asking a route leg by leg, which only the rivals do; and routing's unread `window`, `may_vouch` and two fields | 82 |

An edition keeps its field `published`, empty, since phones read that header.

The last step touches routing. Schedules 20000 to 20099, with at most 50 boxes, were played compiled before and after it.
All 137,922 replies were the same to the byte, and so were the records of what each device sent, which the check of privacy reads.

## Where else it looked

| Search | Found |
| --- | --- |
| vulture, by name | 33 names. About half are callbacks, or fields of stored rows. |
| The same by mypy's types, which tells two classes' `window` apart, and also finds parameters that always have one value | Most of what went |
| Coverage by most of the quick tests | 96% of 47,820 statements ran. The functions that did not were nearly all features with long tests: enrolment, copies, TCP. |
| Runs of four or more lines that stand twice | Of the 200 longest, nearly all are imports, constants or fields. The commands' options were real. |
| Functions whose syntax trees are alike, whatever their names | The only close pairs have two to ten lines |
| Attributes that never change, results that no caller uses, functions that only pass a call on | The last are protocols' methods and the view of membership, which is there on purpose |
| Reading: `pki/`, `cli/`, the clients, and parts of `node/`, `links/` and `routing/`, about a third of the product | Nothing over ten lines |

`matching/`, `maps/`, `files/` and most of `model/` were searched by the tools, but not read.
Of the 69,869 lines, 10,728 were blank, 7,866 were docstrings and 5,286 were imports.

**The wrong guess** was that the redesigns had left their old machinery behind. They had deleted it. The growth since 0.8.0 is new behaviour.

**The five send queues were not merged.** [Givers](givers.md#one-queue-and-what-was-not-merged) found that only two of them are queues.
One sends by rank within a window of bytes, and the other goes round its records at a falling rate. One queue for both would change what is sent when.

## What else could go

The cheapest in harm comes first. A size is that of the files named, by `wc -l`, unless it is an estimate. None was built.

| Change | Lines | Price |
| --- | ---: | --- |
| Count `cli/lab.py` and `cli/demo.py` with the lab, which is all that they drive | 444 | Nothing for users, but no code is simpler. It changes the count alone. |
| Move what only tests, benchmarks and the lab call: `Store.erase`, `Authority.provision`, `write_config`, `Model.from_history`, `Observation.sample` and the like | About 80 | Edits to dozens of tests and benchmarks. Several would have to read private fields. |
| Give a hub's parts one object in place of `host, members, keepers, hearing, tables, ways` | About 100 | A part's signature no longer says what it depends on, and `replica/` would import itself in a circle |
| Drop `cli/plain.py`'s own parser | About 40 | `hivewise ask` loads typer, and starts about half as fast |
| Refuse boxes whose maps or calendars differ, until an edition is published | About 600 | A network with no edition can no longer settle on one box's files |
| Have the operator always run `map build --after`, and compare no CSVs on devices | About 700 | An edited CSV no longer keeps its roads' trips by itself |
| Stop converting stores of formats 1 to 4: `store/upgrade/`, `returned_roads.py`, `former_names.py` | Up to 564 | Old data no longer opens, which breaks a promise |
| Use only asyncio's loop and the portable packet path: `loop.py`, `reactor.py`, `pacer.py`, `syscalls.py`, `_packets.c` | Up to 737 | A box's processor time for each question: see [processor](processor.md) |
| Drop copies: `routing/copies/` | About 1,000 | Weak hubs fell from 94% to 23% good without them, in one simulated run of each |
| Ship the operator's tools apart: the authority, the enrolment service and the map builder | 5,210 | A second package to install and version. A phone's install shrinks, but the project does not. |

Only the last reaches the aim, and it does so by counting differently.
