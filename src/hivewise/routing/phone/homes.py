"""A phone's links: to the homes that it is advised to have, and only while it needs them.

It needs them while it asks, and while it is an expert.
"""

from collections.abc import Callable
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.links.agenda import Timer, cancel
from hivewise.links.link import DEAD_S
from hivewise.links.wire import Address
from hivewise.routing import messages as m
from hivewise.routing.interface import Event, Host
from hivewise.routing.labels import AskerTrust
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.params import ACTIVE_S, BREAK_S, PROBE_S, SEARCH_S, SOONEST_S, TRUST_S
from hivewise.routing.phone.agents import Agents
from hivewise.routing.phone.home import PATIENCE_S, STEP_S, UNSEEN, Home, home_of
from hivewise.routing.phone.placement import Placement
from hivewise.routing.phone.referrals import Referrals
from hivewise.routing.phone.resting import Resting
from hivewise.routing.phone.returning import Returning
from hivewise.routing.phone.search import Search
from hivewise.routing.phone.watch import Watch, homes_apart
from hivewise.routing.summary import OwnSummary

_OFTEN: Final = 4
"""Questions in one spell that are worth a link to every home. Many rare askers reach two."""
_RESUME_S: Final = 0.07
"""Most resumptions take less. A question that waits much longer for a dead home would be late."""
_FIRST_HOME_S: Final = PROBE_S - PATIENCE_S
"""A new phone's summary waits this long for its advised home, as news may for a silent agent."""


class Homes:
    __slots__ = (
        "_agenda", "_agents", "_due", "_edition", "_herald", "_heralded", "_host", "_links",
        "_met_at", "_questions", "_resting", "_returning", "_saved", "_split_at", "_step_up",
        "_summary", "_tend_at", "_timer", "_trust", "all", "deputies", "joined", "on_home",
        "placement", "search", "watch",
    )  # fmt: skip

    def __init__(
        self, host: Host, links: Links, summary: OwnSummary, memory: m.Memory,
        step_up: Callable[[list[Address]], None],
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._links = host, host.agenda, links
        self._summary, self._step_up, self._saved = summary, step_up, memory
        now = self._due = host.agenda.now
        self.all: list[Home] = []
        self.search = Search(host, links, memory.roster)
        oldest_list = max(memory.oldest_list, host.hubs.given.contents.oldest)
        self._trust = AskerTrust(now, memory.recently_partitioned, oldest_list)
        self.watch = Watch(host.agenda, self.all, self._trust, host.random.random())
        self._agents = Agents(host, summary, self.all)
        self._resting, links.endpoint.on_nudge = Resting(host, summary, self.watch), self._nudged
        self._returning = Returning(host, self.search, self._agents, memory.homes)
        self.deputies = Referrals(host, links)
        self.placement = Placement(
            host, links, summary, self.all, self.search, self._returning, self.deputies, self.wake
        )
        self.joined = False
        self.on_home: Callable[[], None] = lambda: None
        self._questions = 0
        """In this spell of asking."""
        self._split_at = self._met_at = inf
        self._edition = -1
        self._herald: Neighbour | None = None
        self._heralded = host.settings.newcomer or memory.agents == []
        """The home that it has told of its restart, and whether there is no more need to."""
        self._tend_at = -inf
        """Until then a tick has nothing to do but see that a beacon has come."""
        self._timer: Timer | None = host.agenda.at(now, self._tick)

    # What the rest of the node calls

    def note_question(self) -> None:
        now = self._agenda.now
        if not self.awake:
            self._tick()
        idle = not self.watch.active
        if idle:
            self._trust.excuse(now, 0.0)
            self._questions = 0
        self._questions, self._tend_at = self._questions + 1, -inf
        self._trust.active_until = now + ACTIVE_S
        if idle:
            self._tick()

    def stay_watchful(self) -> None:
        self.note_question()
        self._questions -= 1

    def notify(self, event: Event) -> None:
        """A home that has asked in vain for `DEAD_S` has dropped the link, and would not say so."""
        if not self.awake:
            self._tick()
        if event != "will_sleep":
            self.search.alone_at = inf
            if all(self._agenda.now > home.link.heard_at + DEAD_S for home in self.all):
                for home in list(self.all):
                    self._links.endpoint.drop(home.link)
                for _, address in self.placement.advised if self._is_expert() else ():
                    self._links.dial(address)
        self.watch.refresh(new_network=event == "network_changed")
        if event == "network_changed":
            self._resting.moved()
        if event == "woke":
            self.stay_watchful()
        self.wake()

    def published(self, zones: list[int]) -> None:
        self._agents.tell(zones)
        self.wake()

    def want_advice(self) -> None:
        self.placement.want_advice()

    def wake(self, when: float = -inf) -> None:
        when = max(when, self._agenda.now)
        self._tend_at = min(self._tend_at, when)
        if self._timer is not None and when < self._due:
            cancel(self._timer)
            self._due, self._timer = when, self._agenda.at(when, self._tick)

    def stop(self) -> None:
        """An agent that misses the goodbye would go on reporting this phone, so others tell it."""
        agents = [home.link.name for home in self.all if home.is_agent][: m.MAX_HOMES]
        for home in self.all if agents and not self._stopped() else ():
            if agents != [home.link.name] and home.link.member is not None:
                home.link.send(m.Restarted(agents))
        cancel(self._timer)
        self._timer = None
        self._resting.stop()

    def memory(self) -> m.Memory:
        now, trust, agents = self._agenda.now, self._trust, self._saved.agents
        if self._heralded:  # an agent whose link this phone has lost may not know that
            agents = [home.link.name for home in self.all if home.sent] or agents or []
        return replace(
            self._saved,
            agents=agents and agents[: m.MAX_HOMES],
            recently_partitioned=trust.recently_partitioned(now, min(now, self._due)),
            oldest_list=trust.oldest_list,
            homes=self.placement.advised,
            roster=self.search.roster,
        )

    @property
    def awake(self) -> bool:
        """If not, it was paused, and has yet to judge its contact anew."""
        return self._agenda.now <= self._due + PATIENCE_S or self._due == -inf

    @property
    def is_witness(self) -> bool:
        return self.awake and self._trust.is_witness(self._agenda.now)

    @property
    def split(self) -> bool:
        return self._split_at < inf

    @property
    def labelling(self) -> bool:
        """Whether it is asking, and would label an answer from any of its homes."""
        trusted = [home.link.trusted for home in self.all]
        return self.watch.active and bool(trusted) and not any(trusted)

    @property
    def hopeful(self) -> bool:
        """Whether it has only just begun to look for a home."""
        foreign = any(home.link.foreign for home in self.all)
        return self._agenda.now < self.search.alone_at + PATIENCE_S and not foreign

    @property
    def delivered(self) -> bool:
        return self._agents.delivered

    @property
    def settled(self) -> bool:
        placed = self.placement.confirmed or not (self._is_expert() and self.watch.active)
        return placed and self.delivered and not self._links.endpoint.dialling

    # What the links report

    def linked(self, link: Neighbour) -> None:
        """An advised home is used at once. Any other must first show that it is a hub."""
        if link.session.role != "phone" and self.placement.expects(link.name):
            self._add(link)

    def greeted(self, link: Neighbour) -> None:
        self.search.took_call(link.session.address)
        if link.member is not None and link.hello is not None:
            self.joined |= self.search.known().quorate
            self.watch.remember(home := self._add(link))
            self._agents.greeted(home)
            number = self._host.hubs.current.number
            if self._host.settings.kind == "fog" and link.hello.list_number > number:
                link.send(m.Sync(number))
        elif home_of(self.all, link) is not None:
            self.placement.fail(link.name)
            self._links.close(link)
        elif link.session.dialled and not self.deputies.needs(link):
            link.send(m.Advise([], [], [], self.search.checksum))  # it may know of hubs
        self.wake()

    def parted(self, link: Neighbour) -> None:
        if (home := home_of(self.all, link)) is not None:
            self.all.remove(home)
            self._trust.remove(link.name)
            if home.is_agent:  # its report of the loss must not be the last word
                self._agents.tell([])
            self.wake()

    def doubted(self, link: Neighbour) -> None:
        if link.usable:
            self._agenda.at(self._agenda.now, self.on_home)
        for home in () if link.usable or not self.watch.active else self.all:
            if home.link.heard_at < self._agenda.now - STEP_S:  # homes often go together
                home.link.probe()
        self.wake()

    def answered(self, address: Address) -> None:
        self.search.answered(address)
        self.wake(self._agenda.now + (STEP_S if self.search.alone_at < inf else PATIENCE_S / 2))

    def _nudged(self, address: Address, _: int) -> None:
        if not self._stopped():
            self._resting.nudged(address)
            self.wake(self._summary.rest_until)

    # Messages

    def on_view(self, link: Neighbour, view: m.View) -> None:
        if (home := home_of(self.all, link)) is None:
            return
        if view.retiring:
            self.placement.fail(link.name)
        if view.edition not in (self._edition, self.search.known().edition):
            self._edition = view.edition
            self.want_advice()
        if link.session.role == "fog":  # it is kept for good, so no rider's word will do
            self._trust.oldest_list = max(self._trust.oldest_list, view.oldest_list)
        if not self._trust.heeds(view.list_number):
            view = replace(view, may_sleep=False)
            if (given := self._host.hubs.given).number > view.list_number:
                link.send(m.Members([], given.signed))
        was, changed = home.view, home.absent
        home.see(view)
        changed ^= home.absent
        if not view.supermajority:
            missed = [other.link.name for other in self.all if home.misses(other)]
            self._trust.outnumbered(link.name, missed, self._agenda.now)
        for other in self.all:
            if home.misses(other) and other.link.heard_at < self._agenda.now - PATIENCE_S:
                other.link.suspect()
        # After a loss every asker in a city is sent a view, and few have had any of those hubs.
        elsewhere = view.supermajority and not (view.search or self.watch.has_had(changed))
        if not (elsewhere and self.awake and replace(view, absent=was.absent) == was):
            self._tick()

    def on_refer(self, link: Neighbour, refer: m.Refer) -> None:
        if (home := home_of(self.all, link)) is not None:
            self.deputies.refer(home, refer)
            self.wake()

    def on_network_age(self, link: Neighbour, age: m.NetworkAge) -> None:
        """News that comes late would make the network seem younger, so the first to come counts."""
        born_at = self._agenda.now - self._agenda.waited_s - age.age_ms / 1000
        if link.session.role != "phone" and born_at > self._trust.born_at + TRUST_S:
            self._trust.born_at = born_at
            self.wake()

    def on_summary_ack(self, link: Neighbour, ack: m.SummaryAck) -> None:
        if (home := home_of(self.all, link)) is not None:
            # An agent that has dropped offers takes the phone for no expert.
            heeded = self._trust.heeds(home.view.list_number) and not home.lags
            self._agents.on_ack(home, ack if heeded else replace(ack, rest_ms=0))
            if home.is_agent and ack.rest_ms and self._agenda.now < self._summary.rest_until:
                self._resting.begin(link.session.address, ack)
            self.placement.note_expertise()
            self.wake()

    def on_restarted(self, link: Neighbour, restarted: m.Restarted) -> None:
        """Only a link that was opened since then will answer."""
        for home in self.all if home_of(self.all, link) is not None else ():
            if home.link.name in (restarted.agents or ()):
                home.link.probe()

    def on_called_back(self, link: Neighbour, _: m.CalledBack) -> None:
        self.watch.called_back(link)
        self.wake()

    def on_advise(self, link: Neighbour, advise: m.Advise) -> None:
        """This phone is somebody's seed. Its own homes would tell where it drives."""
        link.send(m.Advice([], self.search.roster))

    def on_advice(self, link: Neighbour, advice: m.Advice) -> None:
        if link.session.role == "phone":
            return
        home = home_of(self.all, link)
        if advice.roster and (link.member is not None or not self.search.roster):
            self.search.learn(advice.roster, m.unpack_seats(home.view.absent) if home else 0)
            self.joined |= bool(self.all) and self.search.known().quorate
        self.wake()
        if home is not None and home.owes_roster and advice.roster and not advice.homes:
            home.owes_roster = False
            return
        if home is not None and link.trusted:
            self._trust.introduce(link.name, advice.trusted, self._agenda.now)
        advice = advice if link.member else replace(advice, homes=[])
        self.placement.on_advice(advice, home)

    def _with_other_rosters(self) -> list[Home]:
        edition = self.search.known().edition
        return [home for home in self.all if home.link.usable and home.has_another_roster(edition)]

    def _fetch_roster(self) -> float:
        """At once, since the next cut may leave it only boxes that are new or have moved. Advice
        would bring the roster too, but may be put off or refused. Returns when to go on.
        """
        homes = self._with_other_rosters() if self.joined else []
        if not homes or any(home.owes_roster for home in homes):
            return inf
        if self._agenda.now < (due := self.placement.asked_at + PATIENCE_S / 2):
            return due
        homes[0].edition, homes[0].owes_roster = homes[0].view.edition, True
        homes[0].link.send(m.Sync(self._host.hubs.current.number))
        return inf

    def _is_expert(self) -> bool:
        return self._agenda.now >= self._summary.rest_until and self._summary.expert_in != []

    def _add(self, link: Neighbour) -> Home:
        if (home := home_of(self.all, link)) is None:
            now, home = self._agenda.now, Home(link)
            self.all.append(home)
            self._trust.add(link.name, now)
            link.trusted = self._trust.trusts(link.name, now, self.split, UNSEEN.list_number)
            self.on_home()
        return home

    # The tick

    def _stopped(self) -> bool:
        """A call, since compiled code would take one look at the timer to hold for a whole tick."""
        return self._timer is None

    def _tick(self) -> None:
        if self._stopped():
            return
        now, summary = self._agenda.now, self._summary
        cancel(self._timer)
        late_s, self._due, due = now - self._due, -inf, now + PATIENCE_S
        self.watch.beacon = None
        try:
            if late_s > PATIENCE_S:
                self._woke(late_s)
            elif not self.watch.active:
                self._trust.excuse(now, 0.0)  # now, so that a restart does not lose the silence
            resting = now < summary.rest_until and self.joined and not self.watch.active
            fetching = any(home.link.foreign for home in self.all)  # its node needs their map
            if not resting or fetching or self._with_other_rosters():
                due = self._tend()
            else:
                self._links.close_all()
                self.placement.forget_dials()
                self.search.alone_at, due = inf, summary.rest_until
        finally:  # an error must not stop the ticks for good
            if not self._stopped():
                self._tend_at = due
                self._set_timer()
        if not self._stopped() and (memory := self.memory()) != self._saved:
            self._saved = memory
            self._host.remember(m.encode(memory))

    def _set_timer(self) -> None:
        now = self._agenda.now
        due = min(self._tend_at, max(self.watch.beacon_due, now + STEP_S))
        self._due = due if due > now else now + SOONEST_S
        self._timer = self._agenda.at(self._due, self._on_timer)

    def _on_timer(self) -> None:
        """Most of a rare asker's ticks end here."""
        now, watch = self._agenda.now, self.watch
        if self.awake and now < self._tend_at and now < watch.beacon_due < inf:
            watch.judge(self.search.kept_out)
            self._set_timer()
        else:
            self._tick()

    def _woke(self, slept_s: float) -> None:
        """Its app may have asked meanwhile, and after long its homes have given it up."""
        now = self._agenda.now
        if now - slept_s < self._trust.active_until:
            self.watch.judge(self.split or self.search.kept_out, slept_s)
        self._trust.excuse(now, slept_s)
        self._trust.active_until, self.search.alone_at = now + ACTIVE_S, inf
        if slept_s > BREAK_S:
            for link in list(self._links.all.values()):
                self._links.endpoint.drop(link)

    def _tend(self) -> float:
        """Returns when it next has something to do."""
        now, watch, summary = self._agenda.now, self.watch, self._summary
        live = [home for home in self.all if home.link.usable]
        apart = homes_apart(live)
        self._split_at = min(self._split_at, now) if apart else inf
        if self.search.in_vain:
            watch.cut_off()
        if watch.active:
            watch.judge(bool(apart) or self.search.kept_out)
        if not live:
            return self._look_for_a_home()
        if not self._heralded:
            self._tell_of_restart(live)
        returning, placement = self._returning, self.placement
        if returning.found(live):
            placement.go_back()
        often = watch.active and self._questions >= _OFTEN
        lacking = placement.follow(live, apart, often, self.joined)
        live = [home for home in live if home.link.open]  # a probe of one just left goes nowhere
        lacking = lacking or not self.joined
        if not self.joined and self.search.roster:
            self.search.call_another()
            placement.want_roster(new=now < self._met_at + SEARCH_S)
        lasting = apart if now > self._split_at + PATIENCE_S else []
        # Each change of agent or homes is posted to every keeper, so the first waits for advice.
        self._met_at = min(self._met_at, now)
        early = not summary.version and now < self._met_at + _FIRST_HOME_S
        lacking = lacking or (early and not placement.advised)
        names = placement.names()
        waits = returning.awaits_agent(names, live, bool(lasting))
        lacking = lacking or waits
        due = inf
        if not (waits or (early and lacking)):
            joining = lacking and now < self._met_at + SEARCH_S
            due = self._agents.appoint(names, lasting, placement.patience_s, joining)
        may_sleep = self.delivered and any(home.view.may_sleep and home.is_agent for home in live)
        vigilant = watch.active or not may_sleep
        due = min(due, watch.keep_alive(live, vigilant, bool(apart)))
        due = min(due, self.deputies.tend(often))
        if vigilant:
            missing = watch.missing_hubs(live, self.search.known(), bool(apart))
            due = min(due, self.search.for_missing_hubs(missing))
        if now < returning.ease_until and placement.advised and self.joined:
            due = min(due, returning.ease_until)
            placement.ask_at = max(placement.ask_at, returning.settles_at)
        if now >= placement.ask_at:
            placement.ask(live, self.joined, often)
        due = min(due, self._fetch_roster())
        if lacking or apart or len(live) < len(self.all):
            return min(due, now + PATIENCE_S / 2)
        # Advice that is merely due waits until the radio wakes.
        due = min(due, placement.ask_at) if watch.active or placement.has_cause else due
        return min(due, self._trust.active_until) if watch.active else due

    def _tell_of_restart(self, live: list[Home]) -> None:
        """To one home, and to another if that one goes silent before it has heard."""
        if self._herald is not None and self._herald.usable:
            self._heralded = self._herald.delivered
        else:
            for link in [home.link for home in live if home.link.member is not None][:1]:
                self._herald = link
                link.send(m.Restarted(self._saved.agents))

    def _look_for_a_home(self) -> float:
        now, since, stopgap = self._agenda.now, self.search.alone_at, self.placement.stopgap()
        # The search calls every home and pings strangers, which is wasted on one that is only slow.
        wait_s = 0.0 if self.all or self._is_expert() else PATIENCE_S / 2
        if self.watch.active:
            wait_s = min(wait_s, 3 * _RESUME_S * bool(stopgap))
            if since + _RESUME_S <= now < since + wait_s:
                self._links.dial(stopgap[0], brief=True)
        if now < since + wait_s < inf:
            return since + (_RESUME_S if now < since + _RESUME_S else wait_s)
        self._returning.guide_search()
        homes = self._returning.agent_first(self.placement.advised)
        due = self.search.for_a_home(homes + stopgap, bool(self.all))
        self.placement.forget_dials()
        if self.search.may_step_up():
            self._step_up(self.search.strangers())
        return min(due, now + _RESUME_S) if wait_s and since == inf else due
