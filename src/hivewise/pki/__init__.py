"""The authority, and what it signs: certificates, revocations and the list of hubs."""
