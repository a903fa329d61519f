from hivewise.lab.cluster.board import Board
from tests.cluster.test_links import FOG, OTHER, PHONE, STATIONS, End


async def test_a_block_loses_one_direction_at_both_ends_until_it_is_lifted(tmp_path):
    board = Board(tmp_path / "board", len(STATIONS))
    fog, phone = End(FOG, board, "none"), End(PHONE, board, "none")

    def passing():
        phone.sent.clear(), fog.sent.clear()
        fog.shim.send(b"", PHONE), phone.shim.send(b"", FOG)
        return bool(fog.sent), phone.hears(FOG), bool(phone.sent), fog.hears(PHONE)

    assert passing() == (True, True, True, True)
    board.set_blocks([([1], [0]), ([2], [3])])
    assert passing() == passing() == (True, True, False, False)
    assert fog.hears(OTHER)
    assert not End(FOG, board, "none").hears(PHONE)  # one that starts during the block
    board.set_blocks([])
    assert passing() == (True, True, True, True)
