# Tests that changed with the soft masks and parallel recognition

| Test | Change | Reason |
| --- | --- | --- |
| `MaskTest.OnlyTheCreatorsEllipseIsVisible` | Replaced by `OnlyTheCreatorsEllipseHasDetail` | The ellipse fades inward, so under π/4 of its box is copied exactly. The new test mirrors blocks outside it and requires an identical output, which also catches partial blends. |
| `MaskTest.CoverDoesNotDependOnThePixelsBelowIt` | Replaced by `CoverDependsOnlyOnTheMeansOfTheScenesCells` | A cover now has the obscured scene's colors, by design. The same area is checked. |
| `MaskTest.BoxesAreHiddenUpToTheEdgesOfTheScene` | The area that must be visible starts 6 pixels later and ends 8 earlier | Covers fade outward. What must be hidden is unchanged. |
| `RegionVerifierTest.LateRecognitionHidesTheCreatorInsteadOfBlankingTheFrame` | Its unfinished job also gets the faces | A job is now done when each of its faces is. The assertions are unchanged. |
| `decoys_suppress_face_at_bottom_edge.py` | The pictures with a face have a black square, whose edge shows that the scene is visible | The set-up check used the hard edge of a cover. The leak check is unchanged. |
| `timestamp_gap_is_not_obscured.py` | It no longer ignores the two colors of a cover | Covers have no fixed color. It is stricter. |
