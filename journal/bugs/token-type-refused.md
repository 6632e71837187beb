# A valid token was refused because of its `typ`

Found by an independent model test of the guards. Tokens of type `at+jwt` or `application/jwt` got 403, with an error about their claims.

`jwt::decode()` throws for every type but `JWT`, and the handler blamed the claims. The signature is already checked at that point, so the two segments are now decoded directly, and `typ` is ignored.
Each action has its own secret, so the type separates nothing. The fix has no cost.

Test: `tests/regressions/security/token_type_header_refused.py`.
