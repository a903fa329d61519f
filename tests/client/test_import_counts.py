"""`hivewise observe` on a running node: what it counts for each file."""

import json

import pytest
from msgspec.structs import asdict, replace

from hivewise.cli.observe import _Entry, _with_turns
from tests.client.test_commands import hivewise_command
from tests.store.commutes import STREET, drive
from tests.store.trips import MORNING


@pytest.fixture
def observe(town):
    async def observe(node, *files, options=""):
        """Each file is a list of segments and minutes. Returns the exit status and the counts."""
        for number, rows in enumerate(files):
            lines = (f"{segment},2026-12-01T08:{minute:02},rain,60\n" for segment, minute in rows)
            (town.folder / f"{number}.csv").write_text(
                "segment,time,weather,seconds\n" + "".join(lines)
            )
        paths = " ".join(f"{town.folder}/{number}.csv" for number in range(len(files)))
        config = town.folder / node / "node.toml"
        done = await hivewise_command(f"observe {paths} {options} --json --config {config}")
        counts = "stored", "duplicates", "bad_rows"
        return done.exit_code, *([t[name] for name in counts] for t in json.loads(done.stdout))

    return observe


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("source", ["", "--source van"])
async def test_erased_rows_are_stored_again_only_on_the_users_word(town, box, observe, source):
    log = [(2, 0), (2, 0), (3, 1), (2, 2)]
    await observe("box", log[:3], options=source)
    assert await box[1].erase(segments=[2]) == 2
    assert await observe("box", log, options=source) == (0, [1, 1, 0])
    done = await hivewise_command(
        f"observe {town.folder}/0.csv {source} --config {town.folder}/box/node.toml"
    )
    assert "0 stored, 2 already there" in done.stdout
    assert "2 rows were left out, since they were erased" in done.stderr
    assert await observe("box", log, options=f"{source} --with-erased") == (0, [2, 2, 0])
    assert await observe("box", log, options=source) == (0, [0, 4, 0])


SHARED, EARLY, LATE = [(2, 10), (3, 11)], [(2, 20), (3, 21)], [(2, 30), (3, 31)]


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("options", ["", "--source b"])
@pytest.mark.parametrize(
    ("one", "other"),
    [
        (SHARED + EARLY, SHARED + LATE),
        (SHARED + LATE, SHARED + EARLY),
        ([(2, 1), *SHARED], [(3, 2), *SHARED]),
        ([(2, 1), SHARED[0], *LATE], [(3, 2), SHARED[0], *EARLY]),
    ],
)
async def test_two_logs_that_share_rows_lose_none(box, observe, one, other, options):
    before, own = (await box[1].status()).observations, len(set(other) - set(one))
    await observe("box", one)
    assert await observe("box", other, options=options) == (1, [own, 0, 0])
    for log, source in (one, "a"), (other, "b"):
        assert (await observe("box", log, options=f"--source {source}"))[0] == 0
    assert (await box[1].status()).observations == before + len(one) + len(other)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("options", ["", "--source van"])
@pytest.mark.parametrize(
    "again",
    [SHARED + EARLY + LATE, EARLY[1:] + LATE, [(2, 1), *SHARED], [*SHARED, (2, 15), *EARLY]],
    ids=["longer", "a later window", "an earlier window", "a late row"],
)
async def test_another_export_of_one_log_is_in_no_doubt(box, observe, again, options):
    await observe("box", log := SHARED + EARLY)
    new = len(set(again) - set(log))
    assert await observe("box", again, options=options) == (0, [new, len(again) - new, 0])


async def test_files_that_a_phone_gets_merged_are_counted_apart(town, box, observe):
    await town.start("phone", seeds=(box[0].peer,))
    files = [(1, 0), (1, 3)], [(2, 1), (1, 3), (2, 4), (101, 5)], [(102, 2)]
    assert await observe("phone", *files) == (1, [2, 0, 0], [3, 1, 0], [0, 0, 1])
    assert await observe("phone", *files) == (1, [0, 2, 0], [0, 4, 0], [0, 0, 1])


async def test_the_receipt_of_an_app_has_only_the_counts(box):
    row = {"segment": 2, "time": "2026-12-01T08:00", "weather": "rain", "seconds": 60}
    rows = [row | {"id": id} for id in "abc"]
    client = box[1]
    await client.observe(rows[:1])
    assert asdict(await client.observe(rows[:2])) == {
        "stored": 1,
        "duplicates": 1,
        "unknown_segments": [],
        "erased": 0,
    }
    assert await client._call("POST", "observations", dict, rows) == {"stored": 1, "duplicates": 2}


@pytest.mark.parametrize("is_gone", [False, True])
async def test_a_log_is_stored_while_the_map_on_the_disk_is_unusable(town, box, observe, is_gone):
    with (path := town.folder / "segments.csv").open("a") as file:
        file.write("101,101,102,10100,0,100,\n")
    if is_gone:
        path.unlink()
    assert await observe("box", [(2, 0), (3, 1)]) == (0, [2, 0, 0])


@pytest.fixture
def waiting_map(town, box):
    with (town.folder / "segments.csv").open("a") as file:
        file.write("101,101,102,10100,0,100,8\n")


@pytest.mark.usefixtures("waiting_map")
async def test_any_number_of_bad_rows_is_named_while_a_new_map_waits(town):
    rows = (f"2,2026-12-01T08:00,rain,{60 if n % 2 else 0.01}\n" for n in range(400))
    (log := town.folder / "log.csv").write_text("segment,time,weather,seconds\n" + "".join(rows))
    done = await hivewise_command(f"observe {log} --json --config {town.folder}/box/node.toml")
    [tally] = json.loads(done.stdout)
    assert (tally["stored"], tally["bad_rows"], tally["stopped"]) == (200, 200, None)


@pytest.mark.usefixtures("waiting_map")
async def test_a_log_may_end_on_a_new_road_while_its_map_waits(observe):
    rows = [(2, n % 59) for n in range(5000)] + [(101, 59)] * 30
    assert await observe("box", rows) == (0, [5030, 0, 0])


@pytest.mark.usefixtures("waiting_map")
async def test_a_log_with_the_wrong_ids_is_refused_while_a_new_map_waits(observe):
    assert await observe("box", [(900, 1)] * 150) == (1, [0, 0, 150])


def test_a_leg_is_told_its_exit_though_the_next_is_in_a_later_batch():
    legs = [replace(leg, journey=name) for name in "ab" for leg in drive(range(3), MORNING)]
    entries = [_Entry(None, 0, leg) for leg in sorted(legs, key=lambda leg: leg.time)]
    batches = _with_turns(([entry] for entry in entries), STREET)
    assert [entry.row.next_segment for (entry,) in batches] == [1, 1, 2, 2, None, None]
