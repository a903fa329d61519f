# A CSV row is judged by itself

## The problem

Under `segment,time,weather,seconds,delay`, a row of four cells may lack its delay or its seconds. 0.6.0 guessed from the 2,000 rows on either
side. It guessed likewise whether a spare delimiter was a split cell, whether `#t3` was commented out, and whether a last line was half written.

Twenty-eight bugs were about CSV rows, and six were still open. The guesses failed both ways. Faulty rows excused each other, so a speed was stored as seconds (428, 429, 295).
And a sound log lost most of its rows, with no way to read it but to edit it (250). The same row could be stored from a short export and refused from a longer one.

## Options

| Option | Result |
| --- | --- |
| Tune the guesses again | Each open bug's faulty file has the bytes of a sound one, so no threshold parts them. |
| Refuse every row of another width | In a prototype, four expected failures passed, and 57 of the 343 file tests failed, mostly on sound files. |
| **Refuse a row if its own cells leave a doubt, and name the option that reads it** | Chosen. The user knows what the writer does. |

A doubt is that another number may stand in the last required column. That takes only the header and the row. So a spare delimiter after the seconds,
or a missing `note`, needs no option.

There are three options, since each is a different fact about the file: `--ragged`, `--hash-rows` and `--ignore-column`. One switch for all would
have made the owner of a ragged log store its commented rows too.

## Against 0.6.0

Both releases read the same files. Where this one named options, the file was read again with them. The first set is every file that
0.6.0's tests of `files/` write, so it is mostly odd or faulty ones. The second is six samples, each saved again in dozens of ways. One sample has a column `mode`
that holds `eco`.

| Files | The tests' | Saved again |
| --- | ---: | ---: |
| The same rows stored, with no option | 237 | 313 |
| Read whole by 0.6.0, and now with the option that is named | 39 | 44 |
| Faulty for both; more rows refused now, which the option reads | 11 | 26 |
| A row stored that 0.6.0 refused | 1 | 0 |
| A row that 0.6.0 stored and no option reads | 0 | 0 |

Processor seconds to read a million rows into observations, as the least of three runs on a busy machine:

| Log | 0.6.0 | Now |
| --- | ---: | ---: |
| Four columns | 10.5 | 11.0 |
| A fifth, left out of two rows in three (now `--ragged`) | 34.6 | 11.6 |
| With mode, source and journey, which 0.6.0 skips | 12.0 | 12.1 |

Runs of one release differed by up to 45%, so only the second line shows a difference. Through `hivewise observe` into a real fog box, one run of the
first log cost the command 14.8 s of processor before, and 13.8 s now.

## What it costs

- A last line that is cut within its last cell is now stored, unless the file ends with a whole block of 4,096 bytes. 0.6.0 caught it if the cell was
  shorter than those above. That is the one file in the table. Refusing every last line with no line break would catch them all, but many editors save finished files so.
- With `--ragged`, a row that has really lost its seconds is stored with the next column's number. 0.6.0 caught some of those.
- A node whose map is ragged needs `map_ragged` in its config.

A wrong guess: that the node alone could judge whether a file has the wrong ids. A phone's files are merged by time, so the
bad file's rows came among known ones and were kept. The command still judges each file.
