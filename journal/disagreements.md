# Where the manual of 0.7.0 promised less than the contract

An independent reading listed 16 places where a page promised less than the brief or the contract. The promises stand. So each is either mended in the code,
or is now called a bug in the README, or a limit with its proof. The same reading found 15 places where two pages disagreed, and those pages were corrected.

| The promise | What 0.7.0's manual allowed | Now |
| --- | --- | --- |
| No late reply | Large trips, a reload, a starved process | Bugs 451 and 566, and limit 87 |
| No missing label | After a map change with no edition, when deposits were turned on again, with a late edition, on a lossy link | The first three are labelled. The last is bug 967, and limits 85 and 86. |
| Trips' ends stay hidden | Some homes were named, and withdrawals showed a first stop | Bug 958, and limit 88 |
| No trip is timed | Two answers one trip apart | Limit 88 |
| A phone has an alias | A hub's name, and boxes' disks | Bug 954. A phone is a hub only if the authority says so. |
| No device is pooled twice | For 2 s after a wipe | Fixed (930) |
| A wipe or revocation reaches answers | A lost register, a large map, a phone that never called | The last two are fixed. A reinstall after a lost register is bug 922. |
| What a receipt replaced never returns | After `ca lost` | Fixed: a zone that cannot be proved drops what may have been erased. |
| Receipts are on time | In a storm, with no box, on lossy links | Bugs 903, 966, 967 and 1025 |
| 90% are good at the city's size | 64% under faults, and 46% with no box | Bugs 902, 903 and 972 |
| Tables are learned, in a scale-free overlay | Keepers are fixed, and hubs are capped | Unchanged. [The manual](../docs/learning.md) says what is learned, and what each part gains. It is a gap between brief and design, which no fix closes. |
| Stored data opens whole | Said only of stores | [Said of all](../docs/store.md#earlier-formats), and tested with files that each release made. A store of 0.5.0 has limits 113, 177, 261 and 518. |
| Offers in 2 s, starts in 5 s, no central index | Warnings | They fail `lab check`. Bugs 446, 906, 1080 and 1117 |
| Clocks may be wrong by hours | A clock set back admits an expired certificate | It is admitted for as long as that clock is behind. No promise rests on expiry, and a revocation depends on no one clock. |
| A world may use every action | Not in every way of running it | Unchanged. The simulator plays them all, and another way refuses such a world at once. |
| A broken promise fails a run | Known limits were counted apart | `lab check` excuses nothing, and a schedule only [eight proved limits](excuses.md). |
