"""The enrolment service, on real processes."""
