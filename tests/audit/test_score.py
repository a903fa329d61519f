"""The audit's scorer of run files finds each fault that is planted in them."""

import pytest

from bench.audit.score import score


def run_files(folder, **changes):
    """Phone a asks through fog box f. On a Saturday, b knows best and c knows less."""
    files = {
        "devices": "device,kind\na,phone\nb,phone\nc,phone\nd,phone\nf,fog\ng,fog",
        "observations": "time\n2027-01-09T08:00:00",
        "offers": "at_s,device,model_version,segment,hour,weather,days,confidence,count"
        "\n0,b,1,-1,8,fog,weekend,0.8\n0,c,2,-1,8,fog,weekend,0.4\n0,d,3,-1,8,fog,weekday,0.99",
        "questions": "at_s,device,segment,time,weather",
        "replies": "question,replied_s,id,outcome,path,node,model_version,confidence,degraded"
        ",vouched_by,age_ms,reason,deposited",
        "events": "at_s,action,devices",
        "visits": "id,device",
        "acks": "at_s,device,id",
        "erased": "at_s,device,id",
        "disks": "device,id",
        "shown": "name,zone,device",
        "machines": "device,machine\nb,0\nc,1",
    }
    for name, text in files.items():
        (folder / f"{name}.csv").write_text("\n".join([text, *changes.get(name, ())]) + "\n")
    (folder / "run.json").write_text("{}")
    return folder, folder


def asked(*times_s):
    return [f"{at_s},a,-1,08:59,fog" for at_s in times_s]


def test_the_naive_scorer_finds_faults_in_run_files(tmp_path):
    files = run_files(
        tmp_path,
        questions=asked(1, 2, 3, 30, 150),
        events=["20,partition,b", "40,wipe,d", "46,ready,d"],
        visits=["0,a", "0,b", "0,a"],
        replies=[
            "0,1.1,0,answer,a f b,b,1,0.8,false,f,0",
            "1,2.5,1,answer,a f b,b,2,0.8,false,f,0",
            "3,30.1,3,answer,a f c,c,2,0.4,false,f,0",
            "4,150.1,4,answer,a f c,c,2,0.4,false,f,0",
        ],
        acks=["1,b,kept", "1,b,lost", "1,d,wiped"],
        disks=["b,kept"],
    )
    expected = {"answerable": 5, "good": 3, "unanswered": 1, "late": 1, "loops": 1}
    expected |= {"false_tags": 1, "missing_labels": 1, "slow_starts": 1, "lost": 1}
    assert expected.items() <= score(*files).items()


def test_a_deposit_may_be_as_old_as_the_longest_lease(tmp_path):
    ages = "259200000,,true", "259200001,,true", "1001,,false"
    replies = [f"{n},1.1,{n},answer,a f,b,1,0.8,false,f,{age}" for n, age in enumerate(ages)]
    assert score(*run_files(tmp_path, questions=asked(1, 1, 1), replies=replies))["too_old"] == 2


@pytest.mark.parametrize(
    ("events", "earlier_s", "keeper", "missing"),
    [
        (["1,partition,b"], [], "f", 0),
        (["1,partition,b f"], [], "f", 1),
        (["1,partition,b g"], [], "f", 0),
        (["1,partition,a b"], [], "f", 0),
        (["1,partition,a b"], [100], "f", 1),
        (["1,partition,a b"], [], "g", 1),
        (["1,block,b > f"], [], "f", 1),
        (["1,block,b > f", "1,block,g > f"], [], "f", 0),
        (["1,block,b > f", "2,kill,g"], [], "f", 0),
    ],
)
def test_the_naive_scorer_knows_who_is_a_witness(tmp_path, events, earlier_s, keeper, missing):
    replies = [f"0,200.1,0,answer,a f c,c,2,0.4,false,{keeper},0"]
    replies += [f"1,{at_s + 0.1},1,refusal,a,,,,,," for at_s in earlier_s]
    files = run_files(tmp_path, questions=asked(200, *earlier_s), events=events, replies=replies)
    assert score(*files)["missing_labels"] == missing


@pytest.mark.parametrize(
    ("wait_s", "age_ms", "faults"),
    [(0.35, 180_000, {}), (0.35, 180_001, {"too_old": 1}), (0.29, 5000, {"early_stale": 1})],
)
def test_a_stale_answer_is_a_last_resort_and_never_good(tmp_path, wait_s, age_ms, faults):
    reply = f"0,{200 + wait_s},0,answer,a f,b,1,0.8,true,,{age_ms},stale"
    scores = score(*run_files(tmp_path, questions=asked(200), replies=[reply]))
    expected = {"stale": 1, "good": 0, "stable_near_best": 1, "too_old": 0, "early_stale": 0}
    assert (expected | faults).items() <= scores.items()


def test_the_naive_scorer_finds_hidden_asks_leaks_and_replies_with_no_reason(tmp_path):
    files = run_files(
        tmp_path,
        questions=asked(1, 2, 3, 4),
        visits=["0,b", "1,f", "2,b"],
        replies=[
            "0,1.1,0,answer,a f b,b,1,0.8,false,f,0",
            "1,2.1,1,answer,a f,b,1,0.8,false,f,0",
            "2,3.1,2,answer,a f b,b,1,0.8,true,,0",
            "3,4.1,3,refusal,a,,,,,,",
        ],
        offers=["1,d,4,-1,9,fog,weekend,0.1,2", "1,d,4,-1,10,fog,weekend,0.1,3"],
        shown=["f,1,f", "~1,1,b", "c,1,c"],
    )
    assert {"hidden_asks": 1, "unexplained": 2, "leaks": 2}.items() <= score(*files).items()
