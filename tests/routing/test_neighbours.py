"""What a node knows of a peer outlasts the link on which it was learned."""

from tests.sim.town import town


def test_a_new_link_to_a_slow_hub_begins_with_its_measured_round_trip():
    story = town(fog=1, phones=1, relay=False, links="none")
    phone = story.devices["p0"]
    links = phone.router.parts.links.all
    old = links["f0"]
    story.impair("f0", delay_s=0.13)
    for _ in range(20):
        story.network.call(phone, lambda _: old.probe())
        story.run(0.4)
    assert old.rtt_s > 2 * old.usual_rtt_s
    story.network.call(story.devices["f0"], lambda hub: hub.parts.links.dial(phone.address))
    story.run_until(lambda: links["f0"] is not old, within_s=2, step_s=0.001)
    assert links["f0"].rtt_s == old.rtt_s
