# 116. A row that lacked a cell took the next column's

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** A speed of 12 km/h was stored as 12 s.

**Cause.** Any row that reached the last required column was padded.

**Fix.** A short row is refused if its cells could be those of later columns, by what the 2,000 rows on either
side have there. That also covers a row that lacks its seconds and ends with a note, and a second column of times.
Numbers cannot be taken for each other if 10 rows are short, the two columns lie a factor of 2 apart, and the row's
is nearer to the seconds.

**Cost.** Sound rows with the same bytes are refused too, and named (250). The rule trusts the other rows: it is
misled by a number in a column that has no other, or by one that is far from its column's and near the seconds.
Maps are read as before.

**What failed.** Judging by how many rows nearby are short. Of 10 faulty rows among 1,000, that stored 6 to 10
where half of the rows or fewer filled the last cell. 0.5.0 stored 6 to 10 at any share. Now none is stored, with
passengers, an odometer or a speed in that cell.

**Test.** `tests/files/test_sound_logs.py`: `test_a_row_that_lacks_its_seconds_is_named_among_rows_of_either_length`
and the four after it.
