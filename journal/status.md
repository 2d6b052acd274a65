# Status
