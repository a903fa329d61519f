"""What a client needs of its way to a node, whether that is HTTP or a call in this process."""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Mapping
from dataclasses import dataclass

from hivewise.api.stream_line import StreamLine


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    path: str
    body: bytes | AsyncIterator[bytes] | None
    headers: dict[str, str] | None = None
    on_head: Callable[[Mapping[str, str]], None] | None = None
    """Is given the response's headers as soon as they come."""
    see_through: bool = False


class CallLine(StreamLine, ABC):
    @abstractmethod
    async def exchange(self, request: Request) -> tuple[int, bytes]:
        """The response's status and body. Raises OSError if the node cannot be reached."""
