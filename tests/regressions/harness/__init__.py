"""Code that the regression cases share. docs/development.md describes the suite."""
