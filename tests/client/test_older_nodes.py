"""An operator's client is upgraded before the nodes are, and can still ask them."""

import msgspec
import pytest

from hivewise.node.runtime.ask_stream import AskStream


@pytest.mark.source
@pytest.mark.parametrize(("mode", "items"), [("car", 9), ("bike", 10)])
async def test_a_question_about_a_car_has_the_nine_items_of_0_6_0(box, monkeypatch, mode, items):
    frames, take = [], AskStream.data_received

    def note(stream, data):
        frames.append(data[4:])
        take(stream, data)

    monkeypatch.setattr(AskStream, "data_received", note)
    await box[1].ask(1, "08:10", "rain", mode=mode, deadline_ms=5000)
    assert [len(ask) for frame in frames for ask in msgspec.msgpack.decode(frame)] == [items]
