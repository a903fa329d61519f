"""What a store has no record of."""

from hivewise.pki.stamps import note_original
from tests.known.issues import should, unless_spared
from tests.store.trips import ROAD, add, erase, shown


@unless_spared("with no word from a keeper, a node cannot tell that its image went back (2081)")
def test_erased_trips_are_not_shared_after_the_disk_image_is_rolled_back(
    start, stop, tmp_path, struck
):
    add(start(stamp=(stamp := tmp_path / "stamp")), 55, 60, 65)
    stop()
    image = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    assert erase(start(stamp=stamp), segments=[1]).erased == 3
    stop()
    for path in [path for path in tmp_path.rglob("*") if path.is_file()]:
        path.unlink()
    for path, content in image.items():
        path.write_bytes(content)
    if struck:  # unlike a copy, an image keeps each file's inode and change time
        for note in list(tmp_path.rglob("*.original.*")):
            note_original(note.with_suffix("").with_suffix(""), note.suffix[1:])
    should(ROAD not in shown(start(stamp=stamp)), "they are shared again")
