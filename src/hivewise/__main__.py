"""`python -m hivewise`."""

from hivewise.cli import main

if __name__ == "__main__":
    main()
