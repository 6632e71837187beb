"""Code that the regression cases share. docs/guides/development.md describes the suite."""
