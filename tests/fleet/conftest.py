from tests.client.conftest import box, town

__all__ = ["box", "town"]
