"""Sends generated statements to Quorate and to PostgreSQL, and compares the answers."""
