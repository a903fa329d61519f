"""Redraws docs/img/console.png from a real cluster. Needs chromium on PATH.

python -m bench.pictures.console_picture [--devices N] [--out FILE]
"""

import argparse
import asyncio
import shutil
from pathlib import Path
from tempfile import TemporaryDirectory

from playwright.async_api import async_playwright

from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.console import serve
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import generate

OFFLINE = ["--disable-background-networking", "--disable-component-update", "--disable-sync"]
STORY = (("Kill a hub", 25), ("Start rain", 20), ("Phones sleep", 25))
"""Each button, and the seconds to wait before it."""


async def photograph(folder: Path, devices: int, out: Path) -> None:
    write_world(generate("rush-hour", devices, fog=max(2, devices // 9)), folder / "world")
    async with (
        Cluster(folder / "world", folder / "run") as cluster,
        serve(cluster) as url,
        async_playwright() as playwright,
    ):
        chromium = shutil.which("chromium")
        browser = await playwright.chromium.launch(executable_path=chromium, args=OFFLINE)
        page = await browser.new_page(viewport={"width": 1280, "height": 900})
        await page.goto(url)
        for button, wait_s in STORY:
            await asyncio.sleep(wait_s)
            await page.click(f"button:text('{button}')")
        await asyncio.sleep(20)
        await page.click("#ask")
        await asyncio.sleep(2.5)
        await page.screenshot(path=out)
        await browser.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=80)
    parser.add_argument("--out", type=Path, default=Path("docs/img/console.png"))
    args = parser.parse_args()
    with TemporaryDirectory() as scratch:
        asyncio.run(photograph(Path(scratch), args.devices, args.out))
