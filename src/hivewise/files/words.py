"""Weathers and modes, as people write them."""

from typing import Final

from hivewise.model.context import MODES, WEATHERS, Mode, Weather

_WEATHERS: Final[dict[str, Weather]] = {weather: weather for weather in WEATHERS}
_MODES: Final[dict[str, Mode]] = {mode: mode for mode in MODES}


def parse_weather(text: str) -> Weather:
    if weather := _WEATHERS.get(text.lower()):
        return weather
    like = "".join(f" (did you mean {w}?)" for w in WEATHERS if text.lower().startswith(w[:3]))
    raise ValueError(f"weather {text[:40]!r} is not one of {', '.join(WEATHERS)}{like}")


def parse_mode(text: str) -> Mode:
    if mode := _MODES.get(text.lower()):
        return mode
    raise ValueError(f"mode {text[:40]!r} is not one of {', '.join(MODES)}")
