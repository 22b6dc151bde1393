package dashboard

import "strconv"

// pagination numbers pages from 1. PreviousPage and NextPage are 0 if there is none.
type pagination struct {
	Page, PageCount, PreviousPage, NextPage int
}

// selectPage returns the rows of requestedPage. An invalid number selects the nearest page.
func selectPage[Row any](rows []Row, pageSize int, requestedPage string) ([]Row, pagination) {
	pageCount := max(1, (len(rows)+pageSize-1)/pageSize)
	page, _ := strconv.Atoi(requestedPage)
	page = min(max(page, 1), pageCount)
	selected := pagination{Page: page, PageCount: pageCount, PreviousPage: page - 1}
	if page < pageCount {
		selected.NextPage = page + 1
	}
	return rows[(page-1)*pageSize : min(page*pageSize, len(rows))], selected
}
