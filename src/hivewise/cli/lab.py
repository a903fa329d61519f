"""`hivewise lab`: make worlds, play them and judge the runs.

Each command imports what it needs itself, so that `hivewise node` never loads numpy.
"""

import asyncio
import json
import signal
import time
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final, Literal

import typer

from hivewise.lab.cluster.options import ClusterError, Options
from hivewise.node.config import MAX_DEPOSIT_S

if TYPE_CHECKING:
    from hivewise.lab.run.plan import Packing

app = typer.Typer(help="Make worlds, play them on processes or in virtual time, judge the runs.")

World = Annotated[Path, typer.Argument(help="A world's folder.")]
Out = Annotated[Path, typer.Option(help="A new folder for the run's records.")]
PlanFolder = Annotated[Path, typer.Option("--plan", help="The folder that `lab plan` wrote.")]
Links = Annotated[
    Literal["city", "mobile", "none"], typer.Option(help="Delay and loss to add to packets.")
]
LeaseMs = Annotated[int, typer.Option(min=0, max=1000, help="How long a relay may repeat answers.")]
DepositS = Annotated[
    int,
    typer.Option(
        min=0, max=MAX_DEPOSIT_S, help="The lease on deposits. With 0, every phone is asked live."
    ),
]
Seed = Annotated[int, typer.Option(min=0, help="The same seed gives the same result.")]
HoldBack = Annotated[
    bool, typer.Option("--hold-back", help="Phones wait 5 to 20 minutes to publish a trip.")
]
Processes = Annotated[
    int | None,
    typer.Option(min=1, help="Pack a machine's devices into so many. The default is one for each."),
]
HubProcesses = Annotated[
    int | None, typer.Option(help="How many of those are for hubs alone. The default is half.")
]
PhonesOver = Annotated[
    float,
    typer.Option(min=0, help="Start packed phones over so many seconds, and not all at once."),
]
Settle = Annotated[float, typer.Option(min=5, help="Seconds for the network to settle.")]

_BEGAN: Final = time.monotonic()


def progress(message: str) -> None:
    typer.echo(f"[{time.monotonic() - _BEGAN:5.1f} s] {message}", err=True)


@contextmanager
def errors_reported() -> Iterator[None]:
    """Exits with status 2, which leaves 1 to mean that a promise broke."""
    try:
        yield
    except (ClusterError, ValueError, OSError) as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(2) from None


def run_until_signalled(work: Coroutine[None, None, None]) -> None:
    """For work that is meant to end that way."""
    with suppress(KeyboardInterrupt), _interruptible():
        asyncio.run(work)


@contextmanager
def _interruptible() -> Iterator[None]:
    """SIGTERM ends it as Ctrl-C does, so that it cleans up."""

    def interrupt(*_: object) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        signal.raise_signal(signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)  # a shell's `&` turns it off
    signal.signal(signal.SIGTERM, interrupt)
    with errors_reported():
        yield


@contextmanager
def _stoppable() -> Iterator[None]:
    try:
        with _interruptible():
            yield
    except KeyboardInterrupt:
        typer.echo("stopped before the end of the world", err=True)
        raise typer.Exit(130) from None


def _packing(processes: int | None, for_hubs: int | None, phones_over_s: float) -> "Packing | None":
    from hivewise.lab.run.plan import Packing

    with errors_reported():
        if processes is None and (for_hubs is not None or phones_over_s):
            raise ClusterError("--hub-processes and --phones-over need --processes")
        return None if processes is None else Packing(processes, for_hubs, phones_over_s)


@app.command()
def generate(
    scenario: Annotated[str, typer.Argument(help="Such as rush-hour, blackout, storm, stadium.")],
    world: Annotated[Path, typer.Argument(help="The folder to write.")],
    devices: Annotated[int, typer.Option(help="Phones and fog boxes together.")] = 1000,
    rate: Annotated[float | None, typer.Option(help="Questions a second.")] = None,
    seconds: Annotated[float | None, typer.Option(help="How long the world lasts.")] = None,
    seed: Seed = 1,
    map: Annotated[Path | None, typer.Option(help="A segments.csv to use as the map.")] = None,
    fog: Annotated[int | None, typer.Option(help="How many devices are fog boxes.")] = None,
    segments: Annotated[int | None, typer.Option(help="The size of an invented map.")] = None,
    parts: Annotated[
        int | None, typer.Option(help="Write only what so many machines need to make a part each.")
    ] = None,
    processes: Annotated[int, typer.Option(min=1, help="To count the parts' history with.")] = 1,
) -> None:
    """Invent a city. What is left out comes from the scenario."""
    from hivewise.lab.world import generate as generator
    from hivewise.lab.world import write_world
    from hivewise.lab.world.parts import write_parts

    with errors_reported():
        if (world / "run.json").exists():
            raise ClusterError(f"{world} holds a run: choose another folder")
        if map is not None and map.resolve() == (world / "segments.csv").resolve():
            raise ClusterError(f"{map} would be written over: choose another folder")
        if (world / "observations.csv").exists() and not (world / "devices.csv").exists():
            raise ClusterError(f"{world} has observations of its own: choose another folder")
        progress(f"generating {scenario}")
        wanted = scenario, devices, rate, seconds, seed, map
        if parts is not None:
            rows = write_parts(world, parts, processes, *wanted, fog=fog, segments=segments)
            return typer.echo(
                f"{world}: {devices:,} devices in {parts} parts, with {rows:,} past observations"
            )
        made = generator.generate(*wanted, fog=fog, segments=segments)
        progress(f"writing {world}")
        write_world(made, world)
    typer.echo(
        f"{world}: {len(made.devices):,} devices, {len(made.segments):,} segments, "
        f"{len(made.observations):,} observations, {len(made.questions):,} questions "
        f"and {len(made.events):,} events over {made.duration_s:.0f} s"
    )


@app.command()
def up(
    world: World,
    out: Out,
    links: Links = "city",
    lease_ms: LeaseMs = 1000,
    deposit_s: DepositS = MAX_DEPOSIT_S,
    hold_back: HoldBack = False,
    console_port: Annotated[int, typer.Option(min=0, max=65535, help="0 is any free one.")] = 0,
) -> None:
    """Start a process for each device, with its history, and keep them up until SIGTERM."""
    from hivewise.cli.local import announce
    from hivewise.lab import console
    from hivewise.lab.cluster.cluster import Cluster

    options = Options(links, lease_ms, hold_back, deposit_s, progress=progress)

    async def stay_up() -> None:
        async with (
            Cluster(world, out, options) as cluster,
            console.serve(cluster, port=console_port) as url,
        ):
            await cluster.until(0)
            with announce(cluster.a_rider().config):
                nodes = f"{len(cluster.running)} nodes in {cluster.out / 'nodes.csv'}"
                typer.echo(f"ready: {nodes}, console at {url}")
                await asyncio.Event().wait()

    run_until_signalled(stay_up())


@app.command()
def replay(
    world: World,
    out: Out,
    links: Links = "city",
    lease_ms: LeaseMs = 1000,
    deposit_s: DepositS = MAX_DEPOSIT_S,
    hold_back: HoldBack = False,
    processes: Processes = None,
    hub_processes: HubProcesses = None,
    phones_over: PhonesOver = 0,
    settle: Settle = 50,
) -> None:
    """Start the devices, play the world in real time, and stop."""
    from hivewise.lab.run import runner

    options = Options(links, lease_ms, hold_back, deposit_s, settle_s=settle, progress=progress)
    with _stoppable():
        runner.replay(world, out, options, _packing(processes, hub_processes, phones_over))
    typer.echo(f"Judge it with: hivewise lab check {out}")


@app.command()
def simulate(
    world: World,
    out: Out,
    seed: Seed = 1,
    links: Links = "city",
    lease_ms: LeaseMs = 1000,
    deposit_s: DepositS = MAX_DEPOSIT_S,
    processes: Annotated[int, typer.Option(min=1, help="More is faster, with the same run.")] = 1,
    hold_back: HoldBack = False,
) -> None:
    """Play the world in virtual time, on the same routing code."""
    from hivewise.lab.sim.simulate import simulate

    with errors_reported():
        simulate(
            world,
            out,
            seed=seed,
            links=links,
            lease_ms=lease_ms,
            deposit_s=deposit_s,
            processes=processes,
            hold_back=hold_back,
            progress=progress,
        )
    typer.echo(f"Judge it with: hivewise lab check {out}")


@app.command()
def check(
    run: Annotated[Path, typer.Argument(help="A run's folder.")],
    as_json: Annotated[bool, typer.Option("--json", help="Print report.json.")] = False,
    world: Annotated[Path | None, typer.Option(help="Its world, if that has moved.")] = None,
) -> None:
    """Print the verdicts and measures. Exit with status 1 if a promise broke."""
    from hivewise.lab.check import broken, check_run, render

    with errors_reported():
        report = check_run(run, world)
    typer.echo(json.dumps(report) if as_json else render(report))
    raise typer.Exit(1 if broken(report) else 0)


@app.command()
def plan(
    world: World,
    out: Annotated[Path, typer.Option(help="A new folder, to copy to every machine.")],
    hosts: Annotated[str, typer.Option(help="The machines' addresses, separated by commas.")],
    first_port: Annotated[int, typer.Option(help="Each process takes one, from here up.")] = 20_000,
    links: Links = "city",
    lease_ms: LeaseMs = 1000,
    deposit_s: DepositS = MAX_DEPOSIT_S,
    hold_back: HoldBack = False,
    processes: Processes = None,
    hub_processes: HubProcesses = None,
    phones_over: PhonesOver = 0,
) -> None:
    """Share a world's devices among several machines."""
    from hivewise.lab.run.plan import write_plan

    packing = _packing(processes, hub_processes, phones_over)
    options, ports = Options(links, lease_ms, hold_back, deposit_s), range(first_port, 65_536)
    with errors_reported():
        made = write_plan(world, out, hosts.replace(",", " ").split(), ports, options, packing)
    for machine, host in enumerate(made.hosts):
        share = f"{processes} processes" if packing else f"{len(made.devices_of(machine))} devices"
        typer.echo(f"machine {machine}: {share} on {host}")
    typer.echo(f"They use UDP ports {first_port} to {made.ports[-1]}.")


@app.command()
def part(
    world: World,
    plan_dir: PlanFolder,
    machine: Annotated[int, typer.Option(help="This machine's place among the hosts, from 0.")],
    out: Annotated[Path, typer.Option(help="A folder for this machine's records.")],
    start: Annotated[
        float | None, typer.Option(help="When all machines start nodes, in Unix seconds.")
    ] = None,
    disks: Annotated[Path | None, typer.Option(help="A folder for its devices' disks.")] = None,
    settle: Settle = 40,
) -> None:
    """Play one machine's share of a plan. After a crash, run the same command again.

    A plan with --processes needs no --start and no --disks.
    """
    from hivewise.lab.run import runner

    options = Options(settle_s=settle, progress=progress)
    with _stoppable():
        runner.play_part(world, plan_dir, machine, out, options, start_unix_s=start, disks=disks)
    progress(f"done: copy {out} to where `lab merge` will run")


@app.command()
def merge(
    world: World,
    parts: Annotated[list[Path], typer.Argument(help="Folders that hold the machines' records.")],
    plan_dir: PlanFolder,
    out: Out,
    faults: Annotated[Path | None, typer.Option(help="A CSV of faults made from outside.")] = None,
    slice: Annotated[
        int | None, typer.Option(help="Of a world in parts: the slice to score here, from 0.")
    ] = None,
) -> None:
    """Join the machines' records into one run, for `lab check`."""
    from hivewise.lab.run import runner

    with errors_reported():
        outages = runner.merge(world, plan_dir, parts, out, faults=faults, slice=slice)
    for outage in outages:
        devices = f"{outage.devices[0]} and {len(outage.devices) - 1} more"
        typer.echo(
            f"The machine of {devices} was out from {outage.from_s:.1f} to {outage.to_s:.1f} s."
        )
    typer.echo(f"Judge it with: hivewise lab check {out}")
