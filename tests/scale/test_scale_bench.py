from bench import scale, scale_report


def test_a_run_is_stored_and_reported(tmp_path, capsys):
    results = str(tmp_path / "scale.jsonl")
    scale.main(["rush-hour", "--devices=30", "--rate=50", "--seconds=6", "--results", results])
    [result] = scale.read_results(tmp_path / "scale.jsonl")
    assert result.service["broken"] == [] and result.service["answerable"] > 200
    fog = result.nodes["fog"]
    assert 0 <= fog["upkeep_bytes"][0] < fog["bytes"][0]

    scale_report.main(["--results", results, "--out", str(tmp_path)])
    assert "| hivewise, rush-hour, 30, 6 s, 50 q/s |" in capsys.readouterr().out
    assert (tmp_path / "scale.png").exists()
